package org.offpay.api;

import java.util.List;
import org.offpay.api.claim.Claim;
import org.offpay.api.claim.ClaimRequest;
import org.offpay.api.history.StatementPage;
import org.offpay.api.wallet.AllowancePage;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.api.wallet.Balance;
import org.offpay.api.wallet.BankInfo;
import org.offpay.api.wallet.Decline;
import org.offpay.api.wallet.DeclinePage;
import org.offpay.api.wallet.DeclineRequest;
import org.offpay.api.wallet.DenyListUpdate;
import org.offpay.api.wallet.EnrolmentRequest;
import org.offpay.api.wallet.GatewayList;
import org.offpay.api.wallet.IssuedAllowance;
import org.offpay.api.wallet.PayeeIdentity;
import org.offpay.api.wallet.RefundRequest;
import org.offpay.api.wallet.RefundResult;

/** The JSON endpoints of the listener for phones. */
public final class PublicEndpoints {
  /** Takes and returns the binary formats of {@code UploadCodec}. */
  public static final String PACKETS_PATH = "/v1/packets";

  /** Takes a binary {@code SyncRequest} and returns a {@code SyncResponse}. */
  public static final String SYNC_PATH = "/v1/sync";

  /** Both listeners serve the OpenAPI document here. */
  public static final String OPENAPI_PATH = "/v1/openapi.json";

  /** How far after the bank's time a signed request's expiry may be. */
  public static final long MAX_REQUEST_LIFETIME_MILLIS = 10 * 60_000;

  private static final EndpointTable TABLE = new EndpointTable();

  public static final Endpoint<Void, BankInfo> GET_KEYS =
      TABLE.addRead(
          "getKeys",
          Access.PUBLIC,
          "/v1/keys",
          BankInfo.class,
          "Read the certified keys, the currency and the allowance limits");
  public static final Endpoint<Void, GatewayList> LIST_GATEWAYS =
      TABLE.addRead(
          "listGateways",
          Access.PUBLIC,
          "/v1/gateways",
          GatewayList.class,
          "List the public gateways, their sites, and which are down or busy");
  public static final Endpoint<Void, DenyListUpdate> GET_DENY_LIST =
      TABLE.addRead(
          "getDenyList",
          Access.PUBLIC,
          "/v1/deny-list",
          DenyListUpdate.class,
          "Read the signed list of allowances that payees should decline",
          Parameter.KNOWN_CHECKSUM);

  public static final Endpoint<EnrolmentRequest, PayeeIdentity> ENROL =
      TABLE.addWrite(
          "enrol",
          Access.PUBLIC,
          "POST /v1/enrolments",
          EnrolmentRequest.class,
          PayeeIdentity.class,
          "Set a wallet's key with a one-time code");
  public static final Endpoint<Void, Balance> GET_BALANCE =
      TABLE.addRead(
          "getBalance",
          Access.WALLET,
          "/v1/wallets/{wallet}/balance",
          Balance.class,
          "Read a balance that reflects every earlier receipt",
          Parameter.WALLET,
          Parameter.CONSISTENCY);
  public static final Endpoint<AllowanceRequest, IssuedAllowance> ISSUE_ALLOWANCE =
      TABLE.addWrite(
          "issueAllowance",
          Access.WALLET,
          "POST /v1/wallets/{wallet}/allowances",
          AllowanceRequest.class,
          IssuedAllowance.class,
          "Move money to escrow and get a signed allowance",
          Parameter.WALLET);
  public static final Endpoint<Void, AllowancePage> LIST_ALLOWANCES =
      TABLE.addRead(
          "listOwnAllowances",
          Access.WALLET,
          "/v1/wallets/{wallet}/allowances",
          AllowancePage.class,
          "List the unretired allowances",
          Parameter.WALLET,
          Parameter.FROM_SERIAL);
  public static final Endpoint<Void, IssuedAllowance> GET_ALLOWANCE =
      TABLE.addRead(
          "getOwnAllowance",
          Access.WALLET,
          "/v1/wallets/{wallet}/allowances/{first_serial}",
          IssuedAllowance.class,
          "Get an allowance and its sealing tickets under the current keys",
          Parameter.WALLET,
          Parameter.FIRST_SERIAL);

  public static final Endpoint<Void, PayeeIdentity> GET_PAYEE_CERTIFICATE =
      TABLE.addRead(
          "getPayeeCertificate",
          Access.WALLET,
          "/v1/wallets/{wallet}/payee-certificate",
          PayeeIdentity.class,
          "Get a payee certificate under the current signing key",
          Parameter.WALLET);
  public static final Endpoint<Void, StatementPage> GET_STATEMENT =
      TABLE.addRead(
          "getOwnStatement",
          Access.WALLET,
          "/v1/wallets/{wallet}/statement",
          StatementPage.class,
          "Read a page of the statement",
          Parameter.listStatementParameters());
  public static final Endpoint<Void, String> GET_STATEMENT_CSV =
      TABLE.addRead(
          "getOwnStatementCsv",
          Access.WALLET,
          "/v1/wallets/{wallet}/statement.csv",
          String.class,
          "Read a page of the statement as CSV",
          Parameter.listStatementParameters());
  public static final Endpoint<RefundRequest, RefundResult> REFUND =
      TABLE.addWrite(
          "refund",
          Access.WALLET,
          "POST /v1/wallets/{wallet}/refunds",
          RefundRequest.class,
          RefundResult.class,
          "Return all or part of a received payment",
          Parameter.WALLET);
  public static final Endpoint<DeclineRequest, Decline> REPORT_DECLINE =
      TABLE.addWrite(
          "reportDecline",
          Access.WALLET,
          "POST /v1/wallets/{wallet}/declines",
          DeclineRequest.class,
          Decline.class,
          "Ask the wallet's owner to refund a payment that this device has declined",
          Parameter.WALLET);
  public static final Endpoint<Void, DeclinePage> LIST_DECLINES =
      TABLE.addRead(
          "listDeclines",
          Access.WALLET,
          "/v1/wallets/{wallet}/declines",
          DeclinePage.class,
          "List the payments that devices have declined and nobody has refunded",
          Parameter.WALLET);

  public static final Endpoint<ClaimRequest, Claim> FILE_CLAIM =
      TABLE.addWrite(
          "fileClaim",
          Access.PUBLIC,
          "POST /v1/claims",
          ClaimRequest.class,
          Claim.class,
          "Claim a payment that a restore from backup lost, once per payment");

  private PublicEndpoints() {}

  public static List<Endpoint<?, ?>> listEndpoints() {
    return TABLE.listEndpoints();
  }
}
