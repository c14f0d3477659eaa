# `status` and the dashboard misled during faults

**Found by** testers, which are models. Each fix has been tested on a made-up status, and not on a running cluster.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `status` advised `recover --accept-data-loss` for a shard that served. | A leader that the leading manager could not reach counted as none. | If most members follow a leader, the advice is to check the network. | `TestNoRecoveryIsAdvisedForAGroupThatFollowsALeaderOutOfReach` |
| With a shard down, the headlines blamed CPU, or said that the other zones carried the load. | They ignored the store. | They name the shard that does not answer. | `TestHeadlinesSayWhatIsHappening` |
| Six machines survived a zone's loss, and were said to need nine. | A fleet survives at 85% of its CPU, and is sized for 80% with some slack. | The note calls that a margin. | `TestAFleetThatSurvivesIsNotSaidToNeedMoreMachines` |
| "Store servers 0 of 3" showed while one ran. | The figure counts the healthy ones. | Its note says how many run. | `TestServersThatAnswerAreNamedWhenNoneIsHealthy` |
| The table of routes hid rows with no sign of it. | It scrolls, and a browser may show no bar. | Its heading counts the rows. | `TestTheTableOfRoutesSaysHowManyRowsItHas` |
| A deploy called dead machines "reconnecting". | The leader cannot know that. | It says that they have yet to report. | None, since only the wording changed. |
| The help said that `--judge-for 0` keeps a version whatever it does. | It was older than the copies of requests. | It names them. | None, since only the wording changed. |
