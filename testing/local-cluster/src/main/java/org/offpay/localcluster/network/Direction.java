package org.offpay.localcluster.network;

import org.offpay.admin.ServerId;

/** The traffic from one server to another, whichever of them opened the connection. */
public record Direction(ServerId sender, ServerId receiver) {}
