# Open streams blocked the other calls on their connection

The gateway kept net/http's limit of 250 streams for a connection, and a gRPC client opens no second one, so its next call waited until its deadline.
The limit is now what the quotas allow the whole gateway, so that an excess is refused in place of being held.

Test: `TestOpenStreamsDoNotBlockTheirConnection`.
