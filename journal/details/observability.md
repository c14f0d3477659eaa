# Watching a cluster: the details

The manual had these passages until `dfa52ece`, and now gives only what a user must know of them. They are not kept up to date.

## Dashboard

    $ placewell dashboard
    http://127.0.0.1:41873/N4XW6LRQ2BTHJ5DKZ7MPVC3YGA/

The dashboard after a rollout on nine machines in three zones

The page draws what `placewell status` reports, and trouble comes first. Its top names the machines that are down, unreachable or crashing, the
managers and store servers that are not healthy, and up to three routes on which at least 1% of the requests fail. Here a request *fails* if its
outcome is not `done` or its status is 5xx. What the leader does not know reads "unknown", as the program's health does while no machine reports.

| Part | What it shows |
| --- | --- |
| Not done or 5xx | The share of requests that failed in the last 10 to 20 s. When failures stop, it shows their count in amber for 10 minutes. With no known failure, it reads "unknown" while a machine is silent or a route has only waiting requests, and for 10 minutes after a change of leader. |
| Routes | The routes that are failing, then those that failed in the last 10 minutes, then the rest. Counts marked "earlier" cover the whole time since the present manager became the leader. A request is *waiting* once it has had no response for a second. A route that the serving version lacks, as after a rollback, is marked "removed" and stays for 10 minutes after its last request. |
| Before a route was chosen | A row for the requests that gateways refused before routing them. A gateway without a lease refuses all in this way, so an outage of the managers shows here once it has ended. |
| Rollouts | The active rollout and the queue, with what they wait for. Below are the last three versions that served, with their verdicts, and the last two dropped deploys. The standby is marked. A version that regressed keeps that mark once it is replaced. The progress bar stays empty while the modules' memory is measured. |
| Tasks | The backlog of each kind of task. |
| Conditions | The notices. `release_regressed`, `member_down` and `machine_unreachable` come first. |
| Machines, managers and shards | Each member's state and zone, and the release of Placewell that it runs. A stopped shard is marked. The age of the continuous backup and the spares come last. |

Click the slowest part of a route to see where the rest of its time goes, a module to see its calls and the modules that share its processes, or
a machine to see its gateway and processes. The page refreshes every 2 s. When it cannot, it says why, and the figures at the top read "unknown".
While you have text selected, that part of the page stops refreshing.

The page is read-only, and the cluster opens no port for it. Its URL holds a secret that lasts until the command ends, and works only on
`localhost`. From another computer, pass `--port 7000` and tunnel with `ssh -L 7000:127.0.0.1:7000`.

Charts cover 10 minutes, and start again when another manager becomes the leader. Latency leaves out the time for which a request was held at a
cut, and percentiles can be up to 26% high. Requests that ended while no manager led are charted at the time when the next leader hears of them.
