# With every node dead, no alert paged

Found by a model testing credentials and roles. The rules on requests need a gateway to count them, and a server that is down was only a ticket.
`PlacewellNoMachineServes` now pages on the managers' count of machines. There is no cost.

Test: `TestARulePagesWhenNoMachineIsUp`, which reads the rule. Prometheus has not run it.
