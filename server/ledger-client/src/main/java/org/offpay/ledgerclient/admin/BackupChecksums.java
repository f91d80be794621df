package org.offpay.ledgerclient.admin;

import java.util.Map;

/** The {@code FileChecksum} of those files of a backup for which the node has one, by name. */
public record BackupChecksums(Map<String, Long> checksums) {}
