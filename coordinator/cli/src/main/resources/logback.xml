<?xml version="1.0" encoding="UTF-8"?>
<!-- Replace this file with -Dlogback.configurationFile=FILE in YARDMASTER_JAVA_OPTIONS. -->
<configuration>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSSXXX} %-5level [%thread] %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>
  <logger name="io.yardmaster" level="${yardmaster.log.level:-INFO}"/>
  <!-- It warns three times a second about each dead peer; the journal reports that once. -->
  <logger name="com.alipay.sofa.jraft" level="ERROR"/>
  <!-- It warns about each attempt to reach a broker; SHOW ROUTINE LOAD has the cause. -->
  <logger name="org.apache.kafka" level="OFF"/>
  <root level="WARN">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
