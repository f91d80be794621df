package org.offpay.app;

import static org.robolectric.Shadows.shadowOf;

import android.Manifest;
import android.app.KeyguardManager;
import android.bluetooth.BluetoothAdapter;
import android.content.Intent;
import android.hardware.Camera;
import android.net.ConnectivityManager;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.security.Security;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.After;
import org.junit.Before;
import org.junit.Rule;
import org.junit.rules.TemporaryFolder;
import org.junit.runner.RunWith;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.api.wallet.Consistency;
import org.offpay.api.wallet.WebWalletLinks;
import org.offpay.app.bluetooth.BleAdapter;
import org.offpay.localcluster.network.TlsTunnel;
import org.offpay.protocol.WalletId;
import org.offpay.sdk.EnrolmentLink;
import org.offpay.sdk.OffpayPhone;
import org.offpay.wallet.Wallet;
import org.robolectric.RobolectricTestRunner;
import org.robolectric.RuntimeEnvironment;
import org.robolectric.annotation.Config;
import org.robolectric.annotation.ConscryptMode;
import org.robolectric.annotation.GraphicsMode;
import org.robolectric.shadows.ShadowCamera;

/** A phone of 4 inches, of which the system's bars leave 320 by 460 dp, and a real bank. */
@RunWith(RobolectricTestRunner.class)
@GraphicsMode(GraphicsMode.Mode.NATIVE)
@ConscryptMode(ConscryptMode.Mode.OFF)
@Config(
    sdk = 35,
    qualifiers = "en-rGB-w320dp-h460dp-hdpi",
    shadows = {
      AppDriver.CameraShadow.class,
      SimulatedBluetooth.AdvertiserShadow.class,
      SimulatedBluetooth.ScannerShadow.class,
      SimulatedBluetooth.ClientShadow.class,
      SimulatedBluetooth.ServerShadow.class
    })
@SuppressWarnings("deprecation")
public abstract class AppTest {
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  @Rule public final TemporaryFolder temporaryDirectory = new TemporaryFolder();

  final OffpayApplication application = (OffpayApplication) RuntimeEnvironment.getApplication();
  final SimulatedKeystore keystore = new SimulatedKeystore();
  final SimulatedBluetooth bluetooth = new SimulatedBluetooth();
  ClusterBank bank;
  AppDriver app;

  private final List<OtherPhone> otherPhones = new ArrayList<>();
  private TlsTunnel tunnel;

  @Before
  public void preparePhone() throws IOException {
    bank = ClusterBank.getInstance();
    tunnel = bank.startTunnel(0);
    Security.addProvider(keystore);
    shadowOf(application.getSystemService(KeyguardManager.class)).setIsDeviceSecure(true);
    shadowOf(application).grantPermissions(Manifest.permission.CAMERA);
    shadowOf(application).grantPermissions(BleAdapter.listPermissions().toArray(String[]::new));
    ShadowCamera.addCameraInfo(0, new Camera.CameraInfo());
    setBluetoothEnabled(true);
  }

  @After
  public void closePhones() throws IOException {
    for (OtherPhone phone : otherPhones) {
      phone.close();
    }
    if (app != null) {
      app.controller.close();
    }
    application.onTerminate();
    tunnel.close();
    Security.removeProvider(keystore.getName());
  }

  String createLink(WalletId wallet) throws IOException {
    return WebWalletLinks.createEnrolmentLink(tunnel.getOrigin(), bank.createCode(wallet))
        .toString();
  }

  /** Starts the app with an enrolled wallet that has loaded half of {@code balance}. */
  void startApp(String name, long balance) throws IOException {
    application.enrolPhone(
        EnrolmentLink.findLink(createLink(bank.registerWallet(name, balance))).orElseThrow());
    OffpayPhone phone = application.openSession().orElseThrow().phone;
    if (balance > 0) {
      phone.getOnlineWallet().loadAllowance(AllowanceRequest.of(balance / 2));
    }
    app = new AppDriver(new Intent()).expectTexts(name, "Online");
  }

  /** Ends the process, as far as the app can tell, and starts it again. */
  void restartApp() {
    app.controller.close();
    application.onTerminate();
    app = new AppDriver(new Intent());
  }

  URI getOrigin() {
    return tunnel.getOrigin();
  }

  static long readBalance(OffpayPhone phone) {
    try {
      return phone.getOnlineWallet().getBalance(Consistency.STRONG).balance();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  AppSession getSession() {
    return application.findSession().orElseThrow();
  }

  Wallet getWallet() {
    return getSession().phone.getWallet();
  }

  OtherPhone createOtherPhone(String name, long loadedAmount) throws IOException {
    OtherPhone phone =
        OtherPhone.enrol(temporaryDirectory.newFolder().toPath(), name, loadedAmount);
    otherPhones.add(phone);
    return phone;
  }

  OtherPhone createClone(OtherPhone original) throws IOException {
    OtherPhone phone = original.copyTo(temporaryDirectory.newFolder().toPath());
    otherPhones.add(phone);
    return phone;
  }

  void setBluetoothEnabled(boolean isEnabled) {
    shadowOf(BluetoothAdapter.getDefaultAdapter())
        .setState(isEnabled ? BluetoothAdapter.STATE_ON : BluetoothAdapter.STATE_OFF);
    application.sendBroadcast(new Intent(BluetoothAdapter.ACTION_STATE_CHANGED));
  }

  void loseSignal() throws IOException {
    listNetworkCallbacks().forEach(callback -> callback.onLost(null));
    tunnel.close();
  }

  void regainSignal() throws IOException {
    tunnel = bank.startTunnel(tunnel.getOrigin().getPort());
    listNetworkCallbacks().forEach(callback -> callback.onAvailable(null));
  }

  private Set<ConnectivityManager.NetworkCallback> listNetworkCallbacks() {
    return shadowOf(application.getSystemService(ConnectivityManager.class)).getNetworkCallbacks();
  }
}
