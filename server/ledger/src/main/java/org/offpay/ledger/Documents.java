package org.offpay.ledger;

import java.util.Arrays;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.Document;
import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.command.PutDocument;
import org.offpay.ledger.api.command.PutDocumentOnce;
import org.offpay.ledger.api.query.GetDocument;
import org.offpay.ledger.store.RowStore;

/** Versioned cluster documents, such as the topology, whose content the ledger does not read. */
final class Documents {
  private final RowStore rows;

  Documents(RowStore rows) {
    this.rows = rows;
  }

  Done put(PutDocument command) {
    Document current = read(command.name());
    if (current.version() == command.expectedVersion()) {
      rows.put(
          Table.DOCUMENT.createKey(command.name()),
          Cbor.encode(new Document(current.version() + 1, command.content())));
    } else if (current.version() - 1 != command.expectedVersion()
        || !Arrays.equals(current.content(), command.content())) {
      throw new RefusalException(
          RefusalCode.VERSION_CONFLICT,
          "document "
              + command.name()
              + " is at version "
              + current.version()
              + ", not "
              + command.expectedVersion());
    }
    return new Done();
  }

  Done putOnce(PutDocumentOnce command) {
    AnswerRow answer = AnswerRow.ofDigest(rows, Table.DOCUMENT_ANSWER, command.requestDigest());
    Done repeated = answer.replayAnswer(command);
    if (repeated != null) {
      return repeated;
    }
    Reply.Refusal refusal = command.refusal();
    return answer.storeAnswer(
        command, refusal != null ? refusal : Reply.capture(() -> put(command.update())));
  }

  Document get(GetDocument query) {
    Document current = read(query.name());
    return current.version() == query.knownVersion()
        ? new Document(current.version(), null)
        : current;
  }

  private Document read(String name) {
    Document document = Rows.read(rows, Table.DOCUMENT.createKey(name), Document.class);
    return document == null ? new Document(0, null) : document;
  }
}
