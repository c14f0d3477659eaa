# The trial blamed the runtime for a cut that came after its traffic

- **Found by:** running the README's trial on two busy cores. It exited with 1, and said that a promise was broken.
- **Cause:** Its second deploy came 21 s before the traffic ended, and the cut took 21.9 s. The new version got no request, so the judge called it `doubtful`, as the manual says. The trial took any failed deploy for a violation.
- **Wrong guess:** that the slower fetch, which paused for 9 s on those cores, was the bug. Any host can be slow enough to miss a fixed window.
- **Fix:** The trial accepts that one verdict, and only for a cut in the last second of its traffic or later. The README's command now leaves 35 s for that rollout, so that it is seen under load.
- **Test:** three cases of the checker's table of scenes. The one with no traffic left failed before.
