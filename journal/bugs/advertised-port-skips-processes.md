# Processes were advertised under unmapped ports

- **Found by:** a model that ran members in network namespaces.
- **How it showed:** No peer could call the processes of a node with `--advertise HOST:17420`.
- **Cause:** Their addresses took the advertised host and their own ports.
- **Fix:** They are as far after the advertised port as they are after the node's own.
- **Cost:** None.
- **Test:** `TestAProcessIsAdvertisedAfterTheAdvertisedPort`.
