# A restart for memory killed a long request

- **Found by:** a model testing the last release.
- **State:** Its case passes, on one run with no control.
  All three long requests were answered after 110 s, and none of 12,003 short requests failed.
- **Notes:** The fix came with work that was finished before the case was rerun. Its commit and its test have not been traced.
