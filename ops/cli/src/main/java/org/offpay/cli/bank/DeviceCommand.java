package org.offpay.cli.bank;

import java.io.IOException;
import java.net.URI;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.offpay.admin.bank.BankSession;
import org.offpay.api.ApiJson;
import org.offpay.api.bank.DevicePage;
import org.offpay.api.bank.DeviceRegistration;
import org.offpay.api.bank.EnrolmentCode;
import org.offpay.api.wallet.WalletDevice;
import org.offpay.api.wallet.WebWalletLinks;
import org.offpay.cli.common.OutputOption;
import org.offpay.cli.common.TextTable;
import org.offpay.client.BankCalls;
import org.offpay.protocol.WalletId;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands for the devices that receive payments beside a wallet's own phone. */
@Command(
    name = "device",
    description = "Add, list and revoke a wallet's tills, gates and staff phones.",
    subcommands = {
      DeviceCommand.AddDevices.class,
      DeviceCommand.ShowDevices.class,
      DeviceCommand.Revoke.class
    })
final class DeviceCommand {
  abstract static class DeviceSubcommand extends BankApiCommand {
    @Parameters(index = "0", paramLabel = "WALLET", description = BankSession.WALLET_DESCRIPTION)
    String walletText;

    @Mixin OutputOption output;
  }

  @Command(
      name = "add",
      description = "Add devices and print a code to enrol each. Repeat it for new codes.")
  static final class AddDevices extends DeviceSubcommand {
    @Parameters(
        index = "1..*",
        arity = "1..*",
        paramLabel = "NAME",
        description = "A name that the wallet has not used before.")
    private List<String> names;

    @Option(
        names = "--no-refunds",
        description = "Deny refunds, including the return of a declined payment.")
    private boolean deniesRefunds;

    @Mixin private CodeLifetimeOption lifetime;

    record DeviceCode(String name, String code, URI link, long expiresAtMillis) {}

    @Override
    protected void runCommand(BankSession bank) throws IOException {
      List<DeviceRegistration> registrations =
          names.stream()
              .distinct()
              .map(name -> new DeviceRegistration(name, !deniesRefunds, null))
              .toList();
      WalletId wallet = bank.resolveWallet(walletText).wallet();
      List<DeviceCode> codes = new ArrayList<>();
      TextTable table = new TextTable("DEVICE", "VALID UNTIL", "ENROLMENT CODE", "WEB WALLET LINK");
      for (DeviceRegistration device : registrations) {
        bank.execute(BankCalls.addDevice(wallet, device));
        EnrolmentCode code =
            bank.execute(
                BankCalls.createEnrolmentCode(wallet, lifetime.getMillis(), device.name()));
        URI link =
            WebWalletLinks.createEnrolmentLink(bank.gateways().getWebWalletUrl(), code.code());
        codes.add(new DeviceCode(device.name(), code.code(), link, code.expiresAtMillis()));
        table.addRow(
            device.name(), Instant.ofEpochMilli(code.expiresAtMillis()), code.code(), link);
      }
      output.printResult(codes, table);
    }
  }

  @Command(name = "list", description = "List a wallet's devices.")
  static final class ShowDevices extends DeviceSubcommand {
    @Override
    protected void runCommand(BankSession bank) throws IOException {
      List<WalletDevice> devices = listDevices(bank, bank.resolveWallet(walletText).wallet());
      output.printResult(devices, formatDevices(devices));
    }
  }

  @Command(
      name = "revoke",
      description = "Lock out one device for good. The payments that it accepted still settle.")
  static final class Revoke extends DeviceSubcommand {
    @Parameters(index = "1", paramLabel = "NAME", description = "The device's name.")
    private String name;

    @Override
    protected void runCommand(BankSession bank) throws IOException {
      WalletDevice device =
          bank.execute(BankCalls.revokeDevice(bank.resolveWallet(walletText).wallet(), name));
      output.printResult(device, formatDevices(List.of(device)));
    }
  }

  static List<WalletDevice> listDevices(BankSession bank, WalletId wallet) throws IOException {
    List<WalletDevice> devices = new ArrayList<>();
    String nextName = null;
    do {
      DevicePage page = bank.execute(BankCalls.listDevices(wallet, nextName));
      devices.addAll(page.devices());
      nextName = page.nextName();
    } while (nextName != null);
    return devices;
  }

  private static TextTable formatDevices(List<WalletDevice> devices) {
    TextTable table = new TextTable("DEVICE", "ID", "STATUS", "REFUNDS");
    for (WalletDevice device : devices) {
      table.addRow(
          device.name(),
          Objects.toString(device.deviceId(), ""),
          ApiJson.formatEnum(device.status()),
          device.mayRefund() ? "yes" : "no");
    }
    return table;
  }
}
