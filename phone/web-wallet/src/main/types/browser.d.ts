/** Browser interfaces that TypeScript's DOM library lacks. */

interface BeforeInstallPromptEvent extends Event {
  prompt(): Promise<void>;
}

interface WindowEventMap {
  beforeinstallprompt: BeforeInstallPromptEvent;
}

interface Window {
  BarcodeDetector?: new (options: { formats: string[] }) => {
    detect(image: ImageBitmapSource): Promise<{ rawValue: string }[]>;
  };
  trustedTypes?: {
    createPolicy(
      name: string,
      rules: { createScriptURL(url: string): string },
    ): { createScriptURL(url: string): string };
  };
}
