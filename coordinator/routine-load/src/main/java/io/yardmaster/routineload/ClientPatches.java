package io.yardmaster.routineload;

import com.google.common.base.Verify;
import com.google.common.io.Resources;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.invoke.MethodHandles;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.record.TimestampType;

/**
 * Redirects three calls in the Kafka client to {@link ClientLimits}. They allocate whatever size
 * their input states, the client has no setting for a limit, and an OutOfMemoryError ends the
 * coordinator. See journal/bugs/kafka-1.md.
 */
final class ClientPatches {
  private static boolean isInstalled;

  private ClientPatches() {}

  /** Must precede the first use of the client. Throws if a release of it has moved the calls. */
  static synchronized void installPatches() {
    if (!isInstalled) {
      redirectCall(MemoryPool.class, "MemoryPool$1", "allocate", "allocateResponse");
      redirectCall(TimestampType.class, "DefaultRecord", "readHeaders", "skipHeaders");
      redirectCall(TimestampType.class, "DefaultRecordBatch$2", "readFrom", "readRecord");
      isInstalled = true;
    }
  }

  /**
   * Defines the class {@code className}, in the package of {@code packageMember}, with its one call
   * of {@code methodName} going to the method {@code replacementName} of the same type.
   */
  private static void redirectCall(
      Class<?> packageMember, String className, String methodName, String replacementName) {
    AtomicInteger callCount = new AtomicInteger();
    ClassTransform transform =
        ClassTransform.transformingMethodBodies(
            (code, element) -> {
              if (element instanceof InvokeInstruction call
                  && call.name().equalsString(methodName)) {
                callCount.incrementAndGet();
                code.invokestatic(
                    ClassDesc.of(ClientLimits.class.getName()), replacementName, call.typeSymbol());
              } else {
                code.with(element);
              }
            });
    try {
      byte[] original =
          Resources.toByteArray(Resources.getResource(packageMember, className + ".class"));
      byte[] patched = ClassFile.of().transformClass(ClassFile.of().parse(original), transform);
      Verify.verify(
          callCount.get() == 1, "%s has %s calls of %s", className, callCount, methodName);
      MethodHandles.privateLookupIn(packageMember, MethodHandles.lookup()).defineClass(patched);
    } catch (IOException | IllegalAccessException e) {
      throw new IllegalStateException("Cannot patch the Kafka client's class " + className, e);
    }
  }
}
