# A gateway could miss the addition and removal of another

`missed_gateway_removal_releases_expiry`. Found by a model, reading the code of the expiry hold. It was not reproduced with separate processes.

**Symptom.** A gateway is paused or cut off while another is added, answers `pending` and is removed. The first then sees the same list of gateways as before.
It does not check the nodes' copies, and its reports count, so the payment can expire before its copy is replayed.

**Cause.** The check, its marker file and the hash in a report all depended on the present gateways alone.

**Fix.** They include the next gateway id. A removal revokes the gateway's name, so that id never decreases.

**Test.** `CopyReplayerTest.holdsExpiry_missesAdditionAndRemovalOfGateway_*` and `GatewayBacklogsTest.computeLimitMillis_reportPrecedesAdditionAndRemovalOfGateway_*`
failed with that id ignored.

**Cost.** A leader searches the revocation list once for each entry. No released format changes.
