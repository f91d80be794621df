package org.offpay.cli.bank;

import java.io.IOException;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.bank.BankSession;
import org.offpay.api.history.StatementOrder;
import org.offpay.api.history.StatementQuery;
import org.offpay.api.wallet.WalletDevice;
import org.offpay.protocol.DeviceId;
import org.offpay.protocol.WalletId;
import picocli.CommandLine.Option;

/** The options that select and order the entries of a statement. */
final class StatementFilter {
  @Option(
      names = "--from",
      paramLabel = "DATE",
      description = "The first day of booking, such as 2027-05-01.")
  private @Nullable LocalDate firstDay;

  @Option(names = "--to", paramLabel = "DATE", description = "The last day of booking, inclusive.")
  private @Nullable LocalDate lastDay;

  @Option(
      names = "--zone",
      paramLabel = "ZONE",
      description = "The time zone of those days, such as Asia/Kolkata (default: UTC).")
  private ZoneId zone = ZoneOffset.UTC;

  @Option(
      names = "--device",
      paramLabel = "NAME",
      description = "Only this device's sales and refunds.")
  private @Nullable String deviceName;

  @Option(names = "--newest-first", description = "Start with the latest entry.")
  private boolean isNewestFirst;

  StatementQuery applyTo(StatementQuery query, BankSession bank, WalletId wallet)
      throws IOException {
    if (firstDay != null && lastDay != null && firstDay.isAfter(lastDay)) {
      throw new IllegalArgumentException("--from " + firstDay + " is after --to " + lastDay);
    }
    return query
        .withTimeRange(
            firstDay == null ? null : getStartMillis(firstDay),
            lastDay == null ? null : getStartMillis(lastDay.plusDays(1)))
        .withOrder(isNewestFirst ? StatementOrder.NEWEST_FIRST : StatementOrder.OLDEST_FIRST)
        .withDevice(deviceName == null ? null : resolveDevice(bank, wallet));
  }

  private long getStartMillis(LocalDate day) {
    return Math.max(0, day.atStartOfDay(zone).toInstant().toEpochMilli());
  }

  private DeviceId resolveDevice(BankSession bank, WalletId wallet) throws IOException {
    return DeviceCommand.listDevices(bank, wallet).stream()
        .filter(device -> device.name().equals(deviceName))
        .findAny()
        .map(WalletDevice::deviceId)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "wallet " + wallet + " has no enrolled device named '" + deviceName + "'"));
  }
}
