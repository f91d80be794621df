<vector xmlns:android="http://schemas.android.com/apk/res/android"
    android:width="24dp" android:height="24dp" android:viewportWidth="24" android:viewportHeight="24">
  <path android:strokeColor="#FFFFFF" android:strokeWidth="2.5" android:strokeLineCap="round" android:strokeLineJoin="round"
      android:pathData="M12,2.5 A9.5,9.5 0,1 0,12.01,2.5 Z M12,7 L12,12 L15.5,14.5"/>
</vector>
