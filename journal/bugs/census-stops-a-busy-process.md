# Looking for detached goroutines stopped a busy process for seconds

Found by a model that deployed over a process with 50,000 goroutines.

**What happened.** The draining process stopped for up to 2.4 s at a time, and for most of its drain. The work that it was waiting for could have missed its deadlines.
A serving process stopped in the same way after each 262,144 detached goroutines, and whenever a job missed its heartbeat.

**Cause.** A dump of 50,000 stacks takes 0.6 s whatever the buffer's size. The buffer began at 1 MiB, so each census took four dumps, and the next began 100 ms later.

**Fix.** A serving process takes no dump. It shortens its list by age, and finds a hung job's stacks by a label in a profile. A draining one sizes its buffer by the number of
goroutines, and then runs for nine times as long as the dump took. So with 50,000 goroutines a drain may end 6 s late. The tests are in `internal/agent/detached_cost_test.go`.
