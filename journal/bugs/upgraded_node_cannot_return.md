# An upgraded node did not start with 0.6.0 again

`upgraded_node_cannot_return`. Found by an independent model, testing upgrades.

**Symptom.** During the upgrade of the nodes, one that had run 0.7.0 exited under 0.6.0, naming `topology.cache.json`.

**Cause.** 0.7.0 caches an empty marker for a document of version 0, which 0.6.0 cannot decode. The changelog named neither that nor the way
back.

**Fix.** The changelog now does. No release promises a downgrade, so the product is unchanged. The finder's control, which deletes the
caches first, passed.

**Cost.** None.
