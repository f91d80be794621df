package org.offpay.cli.bank;

import static java.util.Objects.requireNonNullElse;

import com.prowidesoftware.swift.model.mx.MxCamt05300108;
import com.prowidesoftware.swift.model.mx.MxWriteParams;
import com.prowidesoftware.swift.model.mx.dic.AccountIdentification4Choice;
import com.prowidesoftware.swift.model.mx.dic.AccountStatement9;
import com.prowidesoftware.swift.model.mx.dic.ActiveOrHistoricCurrencyAndAmount;
import com.prowidesoftware.swift.model.mx.dic.BalanceSubType1Choice;
import com.prowidesoftware.swift.model.mx.dic.BalanceType10Choice;
import com.prowidesoftware.swift.model.mx.dic.BalanceType13;
import com.prowidesoftware.swift.model.mx.dic.BankToCustomerStatementV08;
import com.prowidesoftware.swift.model.mx.dic.BankTransactionCodeStructure4;
import com.prowidesoftware.swift.model.mx.dic.CashAccount38;
import com.prowidesoftware.swift.model.mx.dic.CashAccount39;
import com.prowidesoftware.swift.model.mx.dic.CashBalance8;
import com.prowidesoftware.swift.model.mx.dic.CreditDebitCode;
import com.prowidesoftware.swift.model.mx.dic.DateAndDateTime2Choice;
import com.prowidesoftware.swift.model.mx.dic.DateTimePeriod1;
import com.prowidesoftware.swift.model.mx.dic.EntryDetails9;
import com.prowidesoftware.swift.model.mx.dic.EntryStatus1Choice;
import com.prowidesoftware.swift.model.mx.dic.EntryTransaction10;
import com.prowidesoftware.swift.model.mx.dic.GenericAccountIdentification1;
import com.prowidesoftware.swift.model.mx.dic.GroupHeader81;
import com.prowidesoftware.swift.model.mx.dic.Pagination1;
import com.prowidesoftware.swift.model.mx.dic.Party40Choice;
import com.prowidesoftware.swift.model.mx.dic.PartyIdentification135;
import com.prowidesoftware.swift.model.mx.dic.ProprietaryBankTransactionCodeStructure1;
import com.prowidesoftware.swift.model.mx.dic.RemittanceInformation16;
import com.prowidesoftware.swift.model.mx.dic.ReportEntry10;
import com.prowidesoftware.swift.model.mx.dic.TransactionParties6;
import com.prowidesoftware.swift.model.mx.dic.TransactionReferences6;
import jakarta.xml.bind.JAXBContext;
import jakarta.xml.bind.JAXBException;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiJson;
import org.offpay.api.Currency;
import org.offpay.api.history.EventType;
import org.offpay.api.history.StatementEntry;
import org.offpay.api.snapshot.SnapshotRow;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.crypto.Sha256;

/**
 * Formats one page of a statement as ISO 20022 camt.053.001.08. The account is the wallet's balance
 * plus its escrow, so a purchase is a debit and a load is no entry.
 */
record CamtDocument(SnapshotRow wallet, Currency currency, StatementPeriod period) {
  private static final int MAX_ID_LENGTH = 35;
  private static final JAXBContext CONTEXT = createContext();

  /** {@code number} counts from 1. Each of {@code entries} changes the funds. */
  record CamtPage(int number, boolean isLast, long openingFunds, List<StatementEntry> entries) {
    long computeClosingFunds() {
      return openingFunds + entries.stream().mapToLong(CamtDocument::getFundsChange).sum();
    }
  }

  static long getFundsChange(StatementEntry entry) {
    return entry.balanceChange() + entry.escrowChange();
  }

  /** Returns an id that is the same for each export of this wallet and period. */
  String getStatementId() {
    return wallet.wallet() + "-" + period.formatName();
  }

  String formatPage(CamtPage page) {
    OffsetDateTime now = period.toOffsetTime(System.currentTimeMillis());
    AccountStatement9 statement =
        new AccountStatement9()
            .setId(getStatementId())
            .setStmtPgntn(
                new Pagination1()
                    .setPgNb(Integer.toString(page.number()))
                    .setLastPgInd(page.isLast()))
            .setCreDtTm(now)
            .setFrToDt(
                new DateTimePeriod1()
                    .setFrDtTm(period.toOffsetTime(period.fromMillis()))
                    .setToDtTm(period.toOffsetTime(period.toMillis() - 1)))
            .setAcct(
                new CashAccount39()
                    .setId(identifyAccount(wallet.wallet()))
                    .setCcy(currency.code())
                    .setOwnr(describeParty(wallet.externalReference())))
            .addBal(
                describeBalance("OPBD", page.number() > 1, page.openingFunds(), period.firstDay()))
            .addBal(
                describeBalance(
                    "CLBD", !page.isLast(), page.computeClosingFunds(), period.lastDay()));
    page.entries().forEach(entry -> statement.addNtry(describeEntry(entry)));
    GroupHeader81 header =
        new GroupHeader81().setMsgId(UUID.randomUUID().toString().replace("-", "")).setCreDtTm(now);
    MxWriteParams parameters = new MxWriteParams();
    parameters.context = CONTEXT;
    parameters.includeXMLDeclaration = true;
    return new MxCamt05300108()
        .setBkToCstmrStmt(new BankToCustomerStatementV08().setGrpHdr(header).addStmt(statement))
        .document(parameters);
  }

  private CashBalance8 describeBalance(
      String code, boolean isIntermediate, long funds, LocalDate date) {
    BalanceType13 type = new BalanceType13().setCdOrPrtry(new BalanceType10Choice().setCd(code));
    return new CashBalance8()
        .setTp(isIntermediate ? type.setSubTp(new BalanceSubType1Choice().setCd("INTM")) : type)
        .setAmt(describeAmount(funds))
        .setCdtDbtInd(describeSign(funds))
        .setDt(new DateAndDateTime2Choice().setDt(date));
  }

  private ReportEntry10 describeEntry(StatementEntry entry) {
    long change = getFundsChange(entry);
    OffsetDateTime time = period.toOffsetTime(entry.timeMillis());
    String type =
        entry.chargebackReference() == null ? ApiJson.formatEnum(entry.type()) : "chargeback";
    return new ReportEntry10()
        .setAmt(describeAmount(change))
        .setCdtDbtInd(describeSign(change))
        .setSts(new EntryStatus1Choice().setCd("BOOK"))
        .setBookgDt(new DateAndDateTime2Choice().setDtTm(time))
        .setValDt(new DateAndDateTime2Choice().setDt(time.toLocalDate()))
        .setAcctSvcrRef(computeEntryId(entry))
        .setBkTxCd(
            new BankTransactionCodeStructure4()
                .setPrtry(
                    new ProprietaryBankTransactionCodeStructure1().setCd(type).setIssr("offpay")))
        .addNtryDtls(new EntryDetails9().addTxDtls(describeTransaction(entry, change)))
        .setAddtlNtryInf(toXmlText(entry.reference()));
  }

  private EntryTransaction10 describeTransaction(StatementEntry entry, long change) {
    EntryTransaction10 transaction =
        new EntryTransaction10().setAmt(describeAmount(change)).setCdtDbtInd(describeSign(change));
    String reference = requireNonNullElse(entry.chargebackReference(), entry.reference());
    if (reference.length() <= MAX_ID_LENGTH) {
      transaction.setRefs(new TransactionReferences6().setEndToEndId(toXmlText(reference)));
    }
    WalletId counterparty = entry.counterparty();
    if (counterparty != null) {
      CashAccount38 account = new CashAccount38().setId(identifyAccount(counterparty));
      transaction.setRltdPties(
          change > 0
              ? new TransactionParties6().setDbtrAcct(account)
              : new TransactionParties6().setCdtrAcct(account).setCdtr(describePayee(entry)));
    }
    String narrative = entry.narrative();
    return narrative == null
        ? transaction
        : transaction.setRmtInf(new RemittanceInformation16().addUstrd(toXmlText(narrative)));
  }

  /** The statement goes to the wallet's owner, who sees the names of payees and never of payers. */
  private static @Nullable Party40Choice describePayee(StatementEntry entry) {
    String name = entry.counterpartyName();
    return entry.type() != EventType.PAYMENT || name == null || name.isEmpty()
        ? null
        : new Party40Choice().setPty(describeParty(name));
  }

  /** An importer recognizes an entry of an overlapping statement by it. */
  private String computeEntryId(StatementEntry entry) {
    byte[] identity =
        ApiJson.write(
            Arrays.asList(
                wallet.wallet(),
                entry.timeMillis(),
                entry.type(),
                entry.reference(),
                entry.refundId(),
                entry.counterparty(),
                entry.balanceChange()));
    return HexFormat.of().formatHex(Sha256.computeDigest(identity), 0, MAX_ID_LENGTH / 2);
  }

  private ActiveOrHistoricCurrencyAndAmount describeAmount(long amount) {
    return new ActiveOrHistoricCurrencyAndAmount()
        .setCcy(currency.code())
        .setValue(BigDecimal.valueOf(amount, currency.minorUnitDigits()).abs());
  }

  private static CreditDebitCode describeSign(long amount) {
    return amount < 0 ? CreditDebitCode.DBIT : CreditDebitCode.CRDT;
  }

  private static AccountIdentification4Choice identifyAccount(WalletId id) {
    return new AccountIdentification4Choice()
        .setOthr(new GenericAccountIdentification1().setId(id.toString()));
  }

  private static @Nullable PartyIdentification135 describeParty(String name) {
    return name.isEmpty() ? null : new PartyIdentification135().setNm(toXmlText(name));
  }

  /** These two are the only characters that the APIs accept and XML 1.0 lacks. */
  private static String toXmlText(String text) {
    return text.replaceAll("[\\x{FFFE}\\x{FFFF}]", "?");
  }

  private static JAXBContext createContext() {
    try {
      return JAXBContext.newInstance(MxCamt05300108.class);
    } catch (JAXBException e) {
      throw new IllegalStateException("cannot load the model of camt.053", e);
    }
  }
}
