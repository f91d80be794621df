/** Creates the keys, certificates, shard placement and configuration files of a cluster. */
package org.offpay.admin.provision;
