# Jackson binds the API's types by the names of their fields and constructor parameters.
-keep class org.offpay.api.** { <fields>; <init>(...); }
-keepclassmembers class org.offpay.api.** extends java.lang.Record { public <methods>; }
-keepclassmembers enum org.offpay.api.** { *; }
-keepattributes MethodParameters,Signature,AnnotationDefault,RuntimeVisible*Annotations,InnerClasses,EnclosingMethod

# Jackson ships no rules of its own.
-keep @interface com.fasterxml.jackson.** { *; }
-keep enum com.fasterxml.jackson.** { *; }
-dontwarn java.beans.ConstructorProperties
-dontwarn java.beans.Transient
-dontwarn org.w3c.dom.bootstrap.DOMImplementationRegistry
