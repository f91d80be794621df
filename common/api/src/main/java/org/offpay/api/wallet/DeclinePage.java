package org.offpay.api.wallet;

import java.util.List;

/** Up to 1,000 declines that are not refunded in full. Any others follow as these are refunded. */
public record DeclinePage(List<Decline> declines) {}
