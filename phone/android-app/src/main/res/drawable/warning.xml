<vector xmlns:android="http://schemas.android.com/apk/res/android"
    android:width="24dp" android:height="24dp" android:viewportWidth="24" android:viewportHeight="24">
  <path android:strokeColor="#FFFFFF" android:strokeWidth="2.5" android:strokeLineCap="round" android:strokeLineJoin="round"
      android:pathData="M12,3 L22,21 L2,21 Z M12,10 L12,14 M12,17.6 L12,17.7"/>
</vector>
