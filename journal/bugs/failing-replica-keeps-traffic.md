# A failing replica kept its traffic

- **Found by:** a model testing the last release.
- **State:** Its case passes, on one run with no control.
  In the last ten seconds, 2 of 2,002 requests failed, and the `calls_failing` notice was raised.
- **Notes:** The fix came with work that was finished before the case was rerun. Its commit and its test have not been traced.
