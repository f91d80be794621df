package org.offpay.app.screens;

import android.Manifest;
import android.content.ClipData;
import android.content.ClipboardManager;
import android.content.pm.PackageManager;
import android.hardware.Camera;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.offpay.app.AppSession;
import org.offpay.app.R;
import org.offpay.app.ui.Page;
import org.offpay.app.ui.ScannerView;
import org.offpay.app.ui.Severity;
import org.offpay.protocol.peer.Acknowledgement;
import org.offpay.protocol.peer.PaymentReply;
import org.offpay.protocol.peer.PaymentRequest;
import org.offpay.protocol.peer.PeerMessage;
import org.offpay.protocol.peer.PeerText;
import org.offpay.protocol.peer.RelayBundle;
import org.offpay.protocol.peer.StallCode;
import org.offpay.sdk.EnrolmentLink;

/** Takes a code from the camera or the clipboard, and opens the page for its type. */
@SuppressWarnings("deprecation") // As ScannerView.
record ScanScreen(MainActivity activity) {
  void showScanner(int hintId, Runnable backAction, Page.Action... extraActions) {
    showPage(hintId, backAction, hasPermission(), extraActions);
    if (!hasPermission() && Camera.getNumberOfCameras() > 0) {
      activity.askPermissions(List.of(Manifest.permission.CAMERA), activity::refreshPage);
    }
  }

  void pasteText(Runnable fallback) {
    ClipData clip = activity.getSystemService(ClipboardManager.class).getPrimaryClip();
    boolean isEmpty = clip == null || clip.getItemCount() == 0;
    acceptText(isEmpty ? "" : clip.getItemAt(0).coerceToText(activity).toString(), fallback);
  }

  void acceptText(String text, Runnable fallback) {
    Optional<EnrolmentLink> link = EnrolmentLink.findLink(text);
    if (link.isPresent()) {
      activity.enrolment.showConfirmation(link.get());
    } else if (!activity.getOffpay().findSession().isPresent() || text.contains("#code=")) {
      activity.showMessage(R.string.problem, activity.getString(R.string.error_link), fallback);
    } else {
      activity.runTask(
          () -> PeerText.parseMessage(text), message -> acceptMessage(message, fallback), fallback);
    }
  }

  private void showPage(
      int hintId, Runnable backAction, boolean usesCamera, Page.Action... extraActions) {
    Runnable showAgain = () -> showPage(hintId, backAction, hasPermission(), extraActions);
    Page page = activity.createPage(R.string.scan, backAction).addText(activity.getString(hintId));
    if (usesCamera) {
      page.addView(
          new ScannerView(
              activity,
              text -> acceptScan(text, showAgain),
              () -> showPage(hintId, backAction, false, extraActions)),
          1);
    } else if (hasPermission() || Camera.getNumberOfCameras() == 0) {
      page.addNotice(Severity.WARNING, activity.getString(R.string.camera_failed), showAgain);
    } else {
      page.addNotice(
              Severity.WARNING,
              activity.getString(R.string.camera_refused),
              activity::openAppSettings)
          .setRefreshAction(showAgain);
    }
    List<Page.Action> actions = new ArrayList<>(List.of(extraActions));
    actions.add(new Page.Action(R.string.paste, () -> pasteText(showAgain)));
    activity.showPage(page.addButtons(actions.toArray(new Page.Action[0])));
  }

  private void acceptScan(String text, Runnable fallback) {
    if (!activity.isBusy()) {
      acceptText(text, fallback);
    }
  }

  private void acceptMessage(PeerMessage message, Runnable fallback) {
    if (message instanceof PaymentRequest request) {
      activity.pay.openRequest(request);
    } else if (message instanceof StallCode stall) {
      activity.pay.openStall(stall);
    } else if (message instanceof Acknowledgement acknowledgement) {
      activity.pay.acceptAcknowledgement(acknowledgement, fallback);
    } else if (message instanceof PaymentReply reply) {
      activity.sell.acceptReply(reply, fallback);
    } else {
      // The camera stays on for the bundle's other codes.
      AppSession session = activity.getSession();
      activity.runTask(
          () ->
              session
                  .phone
                  .importBundle("camera", message.requireType(RelayBundle.class))
                  .transferred(),
          taken -> {
            session.sync.requestSync();
            activity.showToast(
                activity.getString(
                    R.string.carry_taken,
                    taken.receivedPacketCount(),
                    taken.receivedVerdictCount()));
          },
          fallback);
    }
  }

  private boolean hasPermission() {
    return activity.checkSelfPermission(Manifest.permission.CAMERA)
        == PackageManager.PERMISSION_GRANTED;
  }
}
