package org.offpay.launcher.network;

import org.offpay.launcher.ServerId;

/** The traffic from one server to another, whichever of them opened the connection. */
public record Direction(ServerId sender, ServerId receiver) {}
