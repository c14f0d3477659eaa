# Journal

One entry for each design decision: the problem, the options that were tried, and why one was kept. Figures are as they were
measured then, often on a busy host. The current ones are in [docs/](../README.md#documentation).

| entry | about |
| --- | --- |
| **Bugs** | |
| [bugs](bugs) | One file for each bug: who found it, its cause, its fix and its test |
| [check-changed-tests](check-changed-tests.md) | A review of the tests that changed after v0.7.0 |
| [check-proxy](check-proxy.md) | The proxy through deploys, reloads and restarts |
| [check-older-managers](check-older-managers.md) | What managers with an older log can and cannot destroy |
| [correctness-costs](correctness-costs.md) | What those fixes cost in time |
| [dependable-ci](dependable-ci.md) | Why CI failed now and then, and what ended each cause |
| [release-after-refused-work](release-after-refused-work.md) | What had changed under the formats of v0.9.0, and how v0.10.0 tells them apart |
| [where-a-tables-code-runs](where-a-tables-code-runs.md) | Every place that decodes a stored value, and how the runtime learns which module uses a table |
| [never-guess-bytes](never-guess-bytes.md) | When a build understands a type's stored bytes, and what no rule can end |
| [import-and-export](import-and-export.md) | One write path, a holder for each batch, and an exact export |
| [staged-commit-readers](staged-commit-readers.md) | Every reader that may meet a staged commit, and what it does |
| [plain-task-ids](plain-task-ids.md) | Deriving a task's ID only from plain data |
| [true-trials](true-trials.md) | What a copy may be given, what counts as tried, and how copies are paced |
| [restarts](restarts.md) | A restart has the standing of its build |
| [schedule-periods](schedule-periods.md) | Why the managers say since when a schedule has served |
| [second-pass-for-all](second-pass-for-all.md) | Why every request that is not safe to repeat passes through HAProxy twice |
| [trusted-bytes](trusted-bytes.md) | What a version behind a later build stores for a trusted value that it has not changed |
| [old-disks-and-old-majorities](old-disks-and-old-majorities.md) | The hosts as witnesses, the fence after `recover`, and a clock against snapshots of memory |
| [check-unfixable](check-unfixable.md) | Which arguments that no fix is possible stand, and which leave one to try |
| [check-ci](check-ci.md) | A check of the changes to CI |
| [check-true-trials](check-true-trials.md) | A check of the fixes of copies, task IDs and early answers |
| [check-single-commit](check-single-commit.md) | A check of the fixes of commits, and a half-upgraded cluster |
| [check-bytes-and-import](check-bytes-and-import.md) | A check of the fixes of marshalling, import and export |
| [check-restarts](check-restarts.md) | A check of the fixes of secrets, backups and standbys |
| [check-second-pass](check-second-pass.md) | A check of the fixes of the proxy and of tasks |
| [check-old-majorities](check-old-majorities.md) | A check of the fixes of old disks and old majorities |
| [check-three-tests](check-three-tests.md) | A check of three tests that changed |
| [check-second-bootstrap](check-second-bootstrap.md) | A check of the second bootstrap, the revocations of a restore, and later fixes of copies |
| [check-second-fixes](check-second-fixes.md) | A check of the fixes that the earlier checks led to |
| [prompt-renewals](prompt-renewals.md) | Why a majority of whole disks cannot always serve, and how tokens now follow the group at once |
| [busy-store](busy-store.md) | Who refuses when the store is busy, and why a starved leader kept the lead |
| [door](door.md) | Three times the best rate can be served, but only by a design that refuses harmless bursts |
| [lease-apart](lease-apart.md) | Why a lease has a connection of its own, and what that does not cure |
| [check-settings-and-cursors](check-settings-and-cursors.md) | A check of the fixes of settings, task IDs, schedules and cursors |
| [check-moving-leads](check-moving-leads.md) | A check of the changes to commits, moves of leads and the store's bounds |
| [check-leases-and-differences](check-leases-and-differences.md) | A check of the changes to leases, restart tokens, imports, revocations and the fetch |
| [check-steadier-tests](check-steadier-tests.md) | Whether the tests that were made steadier are as strict as before |
| [cases-for-v0.10](cases-for-v0.10.md) | Which outside cases are still wrong, and which a rule has outdated |
| **The whole** | |
| [short-manual](short-manual.md) | How the manual lost a third of its words while it gained seven features' pages |
| [details](details) | Rare cases, exact thresholds and single runs that the manual no longer lists |
| [baseline](baseline.md) | The first commit at which the whole path ran, and its figures |
| [speed](speed.md) | Closing the gap to other frameworks, and the experiments that lost |
| [spare-processors](spare-processors.md) | Filling shared cores with rounds on only the processors that a process needs |
| [request-cost](request-cost.md) | Timers, allocations and system calls in a request without state |
| [real-machines](real-machines.md) | What separate one-core machines showed that one host had hidden |
| [cpu-quota](cpu-quota.md) | Why idle priority did not hide green, and the throttle that does |
| [packets](packets.md) | Where a request's packets went, and how acknowledgements and messages share them |
| [datagrams](datagrams.md) | Small messages over UDP, with the TLS stream to repair their loss |
| [steering](steering.md) | Pairing machines, and weighing them by their CPU |
| [pruning](pruning.md) | What each replacement of the standard library earns |
| [roofline](roofline.md) | What a request must cost on a one-core machine, and what is left to gain |
| [least-path](least-path.md) | The least that a request, a call and a write need, and what each layer earns |
| [request-account](request-account.md) | A request's CPU and packets by purpose, beside the floor's |
| [ordinary-program](ordinary-program.md) | A user's program beside its twin on PostgreSQL, and quicker indexes |
| [large-messages](large-messages.md) | The copies of a large body or result |
| [single-processor](single-processor.md) | Why a process with light work keeps one processor |
| [rollout-phases](rollout-phases.md) | What each phase of a rollout costs |
| [rollout-speed](rollout-speed.md) | Where a rollout's time goes, starting modules on trusted sizes, and what requests feel |
| [idle-class](idle-class.md) | A rollout in the kernel's idle class, and its cost on a large fleet |
| [zone-placement](zone-placement.md) | Keeping calls in their zone |
| [zone-faults](zone-faults.md) | How work leaves a cut-off or lossy zone, and returns |
| [zone-cut-collapse](zone-cut-collapse.md) | Why a cut-off zone collapses a fleet at 0.6 of peak, and what admission must do about it |
| [zone-outages](zone-outages.md) | Why the planner holds its layout through a zone's loss and return |
| [full-size](full-size.md) | 600 machines at 250,000 requests a second |
| [where-the-time-goes](where-the-time-goes.md) | Where a booking and a rollout spend their time on 600 machines, beside the limit |
| [gains-on-real-hosts](gains-on-real-hosts.md) | What the deferred commit, the proxy and the new start gain on 24 and 600 machines |
| [lone-reads](lone-reads.md) | A lone reader does not wait for company |
| [trying-releases](trying-releases.md) | Copies of real requests before a cut: their data, why they are harmless, and the verdict |
| [kept-contexts](kept-contexts.md) | Why a copy cannot write with a context that its module has kept |
| [contained-modules](contained-modules.md) | One declaration for no outside effects |
| [rehearsals](rehearsals.md) | Zones and rollouts of v0.7.0 on real machines |
| [rehearsing-the-target](rehearsing-the-target.md) | Machines of eight cores, a full store, an hour of rollouts, and 600 machines again |
| [valid-full-size-run](valid-full-size-run.md) | Clients that cannot spoil a run, and where the time goes on 600 machines now |
| [moving-a-lead](moving-a-lead.md) | What a starved leader costs, and what a move costs |
| [quieter-rollouts](quieter-rollouts.md) | What a booking waits for on the rig, the binary as a difference, and the dials at a cut |
| [sick-machines](sick-machines.md) | Steering around a frozen, slow or lossy machine |
| [giving-way](giving-way.md) | Letting urgent calls go first on a full core |
| [stalling-hosts](stalling-hosts.md) | Keeping a booking off the hosts that a hypervisor starves |
| [earlier-figures](earlier-figures.md) | Measurements of single parts, with their methods |
| **Calls** | |
| [process-cost](process-cost.md) | What a request costs the user's process on cold machines, and what shortened it |
| [local-call](local-call.md) | Checking the lease and counting a call with no allocation |
| [codec](codec.md) | Encoding and copying values with no generator |
| [errors-across-processes](errors-across-processes.md) | `errors.Is` and `errors.As` with nothing to register |
| [declared-errors](declared-errors.md) | An error crosses as its text and what the program declared, which supersedes the entry above |
| [detached-goroutines](detached-goroutines.md) | Work that outlasts its request, its job or its version |
| [other-calls](other-calls.md) | Timing every feature on a real cluster; what sampling cost; streamed bodies |
| [transport](transport.md) | Which goroutine writes, lanes for a busy link, and system calls that do no work |
| [monitor-thread](monitor-thread.md) | Sockets that do not wake Go's monitor thread |
| [choosing-peers](choosing-peers.md) | Subsets of replicas, owners of keys, and when to dial |
| [recursion](recursion.md) | A depth that costs a call nothing, stopping a fan-out, and deadlines that do not grow |
| [slow-replica](slow-replica.md) | Limiting a replica whose calls are far slower than the others' |
| [stalled-calls](stalled-calls.md) | Finding hung, spinning and leaked calls from counters |
| [idle-task-kinds](idle-task-kinds.md) | Stamps that spare the store the polls of tasks that are not due |
| [task-ids](task-ids.md) | How a task that runs again gives its children the same IDs |
| [transaction-contract](transaction-contract.md) | Why two mistakes in a transaction are a contract, and the rules that refused correct programs |
| **The gateway** | |
| [ledger](ledger.md) | Running an idempotency key once, in two writes |
| [overlapped-claims](overlapped-claims.md) | Writing a key's claim and answer during the request's hops |
| [slow-shard](slow-shard.md) | Why a slow shard got three times its load, and how its clients now pace it |
| [admission](admission.md) | One rule for overload, with priorities and fair shares |
| [storm-of-dials](storm-of-dials.md) | Stopping work at the first late handshakes, and why 3× still fails |
| [flood-of-dials](flood-of-dials.md) | Recovering from a storm that was not stopped, by limiting the rate of answered dials |
| [overload-connections](overload-connections.md) | Stopping a storm of connections, and shedding at the proxy |
| [overload-handshakes](overload-handshakes.md) | Where a storm's CPU goes, handshakes as its signal, and turns for TLS |
| [overload-echoes](overload-echoes.md) | Why refusals return after a burst, and a cure that was not shown to be better |
| [overload-floods](overload-floods.md) | Where a collapse's CPU goes, and how a flood now ends |
| [proxy-collapse](proxy-collapse.md) | Why the shipped HAProxy file stalls when the load rises |
| [overload-dials](overload-dials.md) | Counting dials, pools that stay stuck, and why 3× still fails |
| [load-balancer](load-balancer.md) | Keeping HAProxy to the plan, and entering at a key's owner |
| [proxy-routing](proxy-routing.md) | One way to run HAProxy: keys in buckets, tickets, and what a request costs it |
| [proxy-recovery](proxy-recovery.md) | Why HAProxy stayed down after a shortage of CPU, and what HTTP/2 would cost |
| [crowds-at-the-proxy](crowds-at-the-proxy.md) | Gateways mark a crowd, and the proxy throttles it |
| [following-the-day](following-the-day.md) | The machines needed, readiness, and a day with an autoscaler |
| [express-lane](express-lane.md) | Plain HTTP/1.1 without net/http, and handing it the rest |
| [gateway-cost](gateway-cost.md) | What a request touches in its gateway on real machines, and how much of that could go |
| [replays](replays.md) | Who gets a replay, keyed redirects, and CORS |
| [callers](callers.md) | When a replay checks the address and the port, and three shorter rules for redirects that failed |
| [hidden-errors](hidden-errors.md) | Errors inside a 200, and `Succeed` |
| [lost-writes](lost-writes.md) | Answers whose writes may have been lost |
| [handlers](handlers.md) | Comparing handlers with net/http: lengths, half-closes, HTTP/1.0 and temporary files |
| [resending](resending.md) | Proxies and clients that resend by themselves |
| [overload](overload.md) | Waiting first, and refusing late; fair shares, retries and hot keys |
| [overload-probing](overload-probing.md) | Shedding that ends with its cause, and retries that new requests pass |
| [overload-feeding](overload-feeding.md) | Clients that time out and dial again; one rule for recovery |
| [route-quotas](route-quotas.md) | Limits for each route, and slow clients |
| [settling-keys](settling-keys.md) | Letting a program answer a key that ended as unknown |
| [uploads-are-whole-first](uploads-are-whole-first.md) | Why a POST over HTTP/1 waits for its whole body, and the quota of the disk that holds it |
| [clients-own-resend](clients-own-resend.md) | What each client and proxy does with an early response, and why a resend without a key is a contract |
| **Rollouts and control** | |
| [scheduled-cut](scheduled-cut.md) | A cut at a set instant, against a barrier |
| [rollout-simulation](rollout-simulation.md) | Testing leases and cuts under drifting clocks |
| [starting-modules](starting-modules.md) | Starting and measuring modules beside a version that serves |
| [quiet-rollout](quiet-rollout.md) | What made each slow second of a rollout, and how it was removed |
| [rollout-noise](rollout-noise.md) | Five more designs for a quieter rollout, and the ratio with no rollout at all |
| [background-budget](background-budget.md) | One allowance of CPU for a rollout, set by what requests feel, and where its CPU went |
| [warm-memory](warm-memory.md) | Why the node holds green's memory, and why huge pages pay only with it |
| [free-page-reports](free-page-reports.md) | Why free memory stalls the network, and prefaulting green's heap |
| [partial-partitions](partial-partitions.md) | Reaching the leading manager through a follower |
| [replacing-processes](replacing-processes.md) | Turns to restart sick processes, and memory that grows |
| [crashing-modules](crashing-modules.md) | Finding the module that crashes its process, and isolating it |
| [standby](standby.md) | Keeping blue warm, and a rollback that adopts it |
| [judging](judging.md) | Telling a bad build from bad luck, without a canary |
| [sequential-judge](sequential-judge.md) | Finding small faults on hosts that stall and drift |
| [secrets-apart](secrets-apart.md) | Secrets that belong to no version, in place of merged settings |
| [accepted-work](accepted-work.md) | Timers against the routes' own, when green may begin, and kept settings |
| [schema-changes](schema-changes.md) | Records that two versions share, schemas that return, and values that read back |
| [one-form](one-form.md) | A record has one form, which supersedes the entry above |
| [audit-log](audit-log.md) | Who writes the entry for a command, and narrow roles |
| [less-code](less-code.md) | A search for code to delete, and a rollback that merges no settings |
| [stored-formats](stored-formats.md) | Raising formats during an upgrade, and refusing older releases |
| [shared-rows](shared-rows.md) | The rules that transactions, backups and moves share |
| [transactions-in-the-store](transactions-in-the-store.md) | Locks, decisions and counters, and where they depart from the design |
| [transactions-in-programs](transactions-in-programs.md) | Who commits, the outcome `aborted`, and where a booking's CPU goes |
| [outer-context](outer-context.md) | Why work on a transaction's outer context waits for its body |
| [tasks](tasks.md) | How tasks are stored and claimed |
| [keyed-tasks](keyed-tasks.md) | Tasks that run in order, and can be cancelled |
| [copied-tables](copied-tables.md) | A table in every machine's memory with a bound on its age, and `import` |
| [indexes](indexes.md) | Why indexes are declared by fields, and tolerate stale entries |
| [booking-cost](booking-cost.md) | Where an atomic booking's CPU goes, and writes that travel together |
| [continuous-backup](continuous-backup.md) | Shipping the log, and restoring to one instant |
| [slot-moves](slot-moves.md) | Copying a slot while it serves, and a leader's memory |
| [maintenance-pacing](maintenance-pacing.md) | Why moves were felt, a large shard's memory, and the soak |
| [table-expiry](table-expiry.md) | Dates in rows, and walks that resume |
| [manager-at-scale](manager-at-scale.md) | One leader and 5,000 nodes |
| **Placement** | |
| [placement-search](placement-search.md) | Finding overlapping shapes |
| [placement-moves](placement-moves.md) | When and how to move |
| [placement-cold-start](placement-cold-start.md) | Placing a program that has never run |
| [placement-pulses](placement-pulses.md) | A load in pulses, and eight nearly full machines |
| [placement-luck](placement-luck.md) | Why one workload ended in different layouts, and the least round trips of a booking |
| [critical-layout](critical-layout.md) | The fewest calls for a booking, a genetic search, and a lost zone's survivors |
| [placement-speeds](placement-speeds.md) | Unequal machines, and balance on a full fleet |
| [saved-traffic](saved-traffic.md) | A new cluster's first regrouping, saved traffic, and a first layout under two leaders |
| **Replication and the store** | |
| [replica-trust](replica-trust.md) | Replicas that return with an empty or old disk |
| [identity](identity.md) | An address is not an identity |
| [real-networks](real-networks.md) | Slow name servers, machines that nobody can call, and datagrams on bad paths |
| [replica-health](replica-health.md) | One verdict on a replica's health |
| [catch-up](catch-up.md) | Copying files, and a log that is kept on disk |
| [replica-moves](replica-moves.md) | A death during a `replace` |
| [clean-stops](clean-stops.md) | Tokens that let a clean restart count while a zone is down |
| [generations](generations.md) | A shard goes back only by a command |
| [healing](healing.md) | Spares, when a member counts as dead, and why a replaced server sets its state aside |
| [replica-speed](replica-speed.md) | What a commit costs |
| [follower-receipts](follower-receipts.md) | A write in one and a half round trips, against a witness |
| [write-latency](write-latency.md) | Where a write's time goes on real machines, and a collapse with many clients |
| [write-wake-ups](write-wake-ups.md) | Why fewer wake-ups did not halve the cost of a write |
| [store-batches](store-batches.md) | Where writes are decided, for two engines |
| [store-speed](store-speed.md) | What an operation costs, and where its tail came from |
| [store-cost](store-cost.md) | What state costs a request: spare followers, and batches that follow a shortage of cores |
| [store-expiry](store-expiry.md) | Expiring the ledger without scans |
| [store-failover](store-failover.md) | Sending a write again, and applying it once |
| [store-reachability](store-reachability.md) | A shard's leader that is frozen, or cut off from the machines |
| [store-links](store-links.md) | What a large fleet's links to the store cost |
| [store-leads](store-leads.md) | Which replica leads a shard |
| [store-scans](store-scans.md) | Scans that do not slow requests, and which of the store's pacing earns its place |
| [store-revisions](store-revisions.md) | Revisions that never repeat, even after lost history |
| [store-backup](store-backup.md) | A backup of one instant, across shards |
| [store-authority](store-authority.md) | Why the store, and not the managers' log, decides its map and schemas |
| [postgres-durability](postgres-durability.md) | Settings that survive a pooler, and checking for the standby |
| [store-turns](store-turns.md) | Taking turns on a hot key |
| [hot-keys](hot-keys.md) | Guessing and combining a table's updates |
| [pipelined-updates](pipelined-updates.md) | Sending an update before the last has committed |
| [hidden-bytes](hidden-bytes.md) | Keeping or refusing the stored bytes that a writing version cannot see |
| [derived-fields](derived-fields.md) | Why a field that is computed from others is the program's to keep |
| [crash-marks](crash-marks.md) | A mark in the host's memory lets a crashed replica count while a zone is down; tokens expire |
| [lost-majority-that-runs](lost-majority-that-runs.md) | Why `recover` must trust the operator that a majority is dead |
| [backup-order](backup-order.md) | Offering only the instants across which the shards' order is known |
| [backup-leaderships](backup-leaderships.md) | Telling a clone's commits from the original's |
| [silent-machines](silent-machines.md) | A restarted shard waits one lease for its witnesses; why most disks must keep what they synced, and the price of doing without that |
| [postgres-standbys](postgres-standbys.md) | Recording the synchronous standbys, and resuming older files only in a new cluster |
| **Operations** | |
| [certificates](certificates.md) | Roles in certificates, and joining with a token |
| [stopping-a-node](stopping-a-node.md) | Stopping without breaking a request |
| [lost-binaries](lost-binaries.md) | A recovery that left no manager with the binary |
| [first-use](first-use.md) | A model-labelled walk through the guides, with wrong input |
| [observing](observing.md) | Traces, metrics and a dashboard at little cost |
| [request-ids](request-ids.md) | Why a request failed: a part on each machine, and a log that floods cannot empty |
| [time-by-module](time-by-module.md) | Timing sampled requests along the calls that they wait for |
| [settings-hidden-at-sinks](settings-hidden-at-sinks.md) | Where a setting's value is hidden, and what is left as it is |
| [earlier-releases](earlier-releases.md) | Refusing members and builds of v0.7.0 and older, and opening what they stored |
| **Checking** | |
| [pairs-of-events](pairs-of-events.md) | Whether service returns after each pair of ordinary events |
| [check-hidden-bytes](check-hidden-bytes.md), [check-keys](check-keys.md), [check-uploads](check-uploads.md) | Model-labelled checks of hidden bytes and cursors, of keys and task IDs, and of uploads and hidden settings |
| [check-old-disks-and-standbys](check-old-disks-and-standbys.md), [check-crash-marks](check-crash-marks.md) | The same for old disks and PostgreSQL's standbys, and for the marks by which a crashed replica counts |
| [check-quicker-indexes](check-quicker-indexes.md) | The same for the quicker indexes and large messages |
| [check-critical-layout](check-critical-layout.md) | The same for the placement of critical routes |
| [check-the-judge](check-the-judge.md) | The same for the statistics of the judge and of copies, and for the judge's changed tests |
| [check-earlier-releases](check-earlier-releases.md), [check-founding-and-forecasts](check-founding-and-forecasts.md) | The same for refused upgrades and merged records, and for founding, verdicts and forecasts |
| [check-slow-shard](check-slow-shard.md) | A slow shard, through deploys, moves and crashes |
| [check-backup-order](check-backup-order.md) | The same for the backup's order and lost files |
| [checker](checker.md) | Judging a run from many hosts, and sabotage that proves it can fail |
| [load-generator](load-generator.md) | An open-loop client that never resends unseen |
| [fault-trials](fault-trials.md) | The first fault workloads on one host |
| [trial-zones](trial-zones.md) | Zones in the trial and the rig, and the first losses of one |
| [fleet-runs](fleet-runs.md) | One command for a run on separate hosts, and the checker at full size |
| [power-loss](power-loss.md) | Losing unsynced writes on one host |
| [recovery-simulation](recovery-simulation.md) | Recoveries, restores and moves under real clients, and what that found |
| [fault-check](fault-check.md) | Model-labelled outside checks of the promises, and the audit that is kept |
| [fast-checks](fast-checks.md) | The checks side by side, the managers' tests in simulated time, and tests that failed now and then |
| [check-errors](check-errors.md), [check-records](check-records.md), [check-store](check-store.md), [check-groups](check-groups.md), [check-promises](check-promises.md), [check-faults](check-faults.md), [check-callers-and-settings](check-callers-and-settings.md) | Model-labelled attempts to break each rule of v0.7.0 |
| [check-copies-of-requests](check-copies-of-requests.md) | A model-labelled attempt to give a copy of a request an effect |
| [check-storm](check-storm.md) | A storm of dials through deploys, crashes and a restore |
| [check-proxy-crowds](check-proxy-crowds.md) | A model-labelled check of the proxy's throttle through upgrades, stalls and a restore |
| [check-copied-tables](check-copied-tables.md) | A model-labelled attempt to get an old or uncommitted value from a copied table |
| [check-backup](check-backup.md), [check-moves](check-moves.md), [check-overload](check-overload.md), [check-path](check-path.md), [check-rollouts](check-rollouts.md), [check-transactions-in-programs](check-transactions-in-programs.md), [check-transactions-in-the-store](check-transactions-in-the-store.md), [check-zones](check-zones.md) | Model-labelled attempts to break the new features of v0.7.0 |
| [check-handshakes](check-handshakes.md), [check-idle-class](check-idle-class.md), [check-indexes](check-indexes.md), [check-manual](check-manual.md), [check-secrets](check-secrets.md), [check-tasks](check-tasks.md), [check-writes](check-writes.md) | The same for tasks, indexes, the manual and the later work on speed |
| [check-meetings](check-meetings.md) | Where transactions, counters, tasks and indexes meet moves and restores, and where the changes of v0.9.0 meet each other |
| [check-slow-replicas](check-slow-replicas.md) | A model-labelled check of the limit on a slow replica |
| [check-keyed-tasks](check-keyed-tasks.md) | A model-labelled check of tasks with a key |
| [check-deferred-writes](check-deferred-writes.md) | A model-labelled check of the writes that go with a commit |
| [check-last-fixes](check-last-fixes.md) | A model-labelled check of the last fixes before v0.9.0 |
| [check-cases](check-cases.md) | A model-labelled run of every script that shows a former bug |
| [promises](promises.md) | A model-labelled list of the promises of v0.9.0 |
| [promises-settled](promises-settled.md) | The 52 places where its manual promised less than the brief, or contradicted itself |
| [changed-tests](changed-tests.md) | A model's review of the tests that changed after v0.5.0 |
| [fault-tracing](fault-tracing.md) | Tying each failed request to a machine, and the fault goals at peak load |
| [names](names.md) | Private names that were replaced; older entries use the old ones |
| [seams](seams.md) | A model-labelled review of the wiring between the parts |

## Patches and runs

[patches/](patches) holds options that were built and lost, and [patches/sabotage/](patches/sabotage) breaks the runtime on purpose. Each names its
base commit at its top, and need not apply to any other. From the repository's root:

    git worktree add --detach ../try 41d5b27
    git -C ../try apply "$PWD/journal/patches/barrier.patch"

[runs/](runs) holds the reports and output that entries and docs cite.
