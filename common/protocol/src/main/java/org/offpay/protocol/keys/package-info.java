/** The offline root key, the online keys that it certifies, and the public set that phones hold. */
package org.offpay.protocol.keys;
