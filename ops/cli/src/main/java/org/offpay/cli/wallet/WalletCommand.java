package org.offpay.cli.wallet;

import picocli.CommandLine.Command;

/** Groups the commands that act as one phone. */
@Command(
    name = "wallet",
    description = "Act as a phone: pay and accept offline, and carry payments for others.",
    subcommands = {
      EnrolCommand.class,
      GatewaysCommand.class,
      OnlineCommands.Load.class,
      KeepCommand.class,
      UnloadCommand.class,
      ExchangeCommands.Request.class,
      CancelCommand.class,
      ExchangeCommands.Pay.class,
      AcceptCommand.class,
      ExchangeCommands.Confirm.class,
      ExchangeCommands.Limit.class,
      SellCommand.class,
      BuyCommand.class,
      StallCodeCommand.class,
      RelayCommand.class,
      OnlineCommands.Sync.class,
      ListCommand.class,
      BalanceCommand.class,
      OnlineCommands.Refund.class,
      OnlineCommands.Statement.class
    })
public final class WalletCommand {}
