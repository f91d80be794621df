package org.offpay.localcluster.network;

import org.offpay.admin.ServerId;

/** The traffic from one server to another, whichever of them opened the connection. */
public record DirectedLink(ServerId sender, ServerId receiver) {}
