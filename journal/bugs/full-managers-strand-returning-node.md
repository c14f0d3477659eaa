# With the managers' disks full, a returning node does not serve (open)

Seen by a model testing the fixes of healing, with v0.7.0 too. The node of an only replica returned after 20 s, and still answered 503 a minute later.
`status` showed no problem. The cause has not been traced, no fix has been tried, and there is no test yet.
