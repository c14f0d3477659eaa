# Idle kinds of task loaded the store

A model that used the product as a new user found that 93 kinds of task, with none stored, cost a shard's leader up to a core. Each kind was polled and counted by itself.
Runners and the managers now read one set of stamps for all kinds, as [idle-task-kinds](../idle-task-kinds.md) describes. The tests are in internal/agent/task/lull_test.go.
