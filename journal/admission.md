# Admission: one rule, with priorities and fair shares

This replaces the designs of [overload](overload.md) and the six entries that continue it.

**The problem.** A cut-off zone [collapsed a fleet](zone-cut-collapse.md) at 0.6 of peak, because gateways refused a burst that they could serve. A crowd of quotes left 41% of bookings served, and one greedy customer 34%.

## The rule

A request starts if the queue that it would meet is short enough for its rank. Each route has a line of its own, and measures its own queue from its answers.
Priority is nothing but a different aim: 5, 15 or 30 ms. Lines that share a bottleneck see the same queue, so the lower one has stopped before the higher one is limited.
That needs no agreement between gateways, and no priority queue in the modules or the store.

## What is still weak

- **Shedding spreads slowly.** A line that sheds gives way to those on other gateways that do not yet, and those bear a queue of 850 ms. In the model, 600 small gateways still had a median of 1 s, 17 s into an overload. The old design had under 0.3 s.
- **Slow routes.** With half of the requests sleeping 2 s, a start at 60% of the CPU for 8 s had about 1,800 of 25,600 requests refused. The old design had none.
