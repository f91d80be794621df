package org.offpay.localcluster.sample;

import org.offpay.protocol.Payment;

/** A payment and its sealed packet. */
public record SamplePayment(Payment body, byte[] packet) {}
