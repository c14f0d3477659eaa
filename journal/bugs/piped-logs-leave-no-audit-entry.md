# Logs that were read into a closed pipe left no audit entry

Found by a model testing credentials and roles. Commands that must work without a leader were logged only as they ended, and SIGPIPE or SIGHUP ended them first.

They now log before they start, like the rest. Without a leader they say so, and log as they end. That delays them by 3 s.

Test: `TestACommandThatReadsTheLogsIsAuditedWhileItRuns`.
