<configuration>
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder><pattern>%d{HH:mm:ss.SSS} %-5level [%thread] %logger{0}: %msg%n%ex{3}</pattern></encoder>
  </appender>
  <logger name="org.apache.ratis" level="${ratis.log:-ERROR}"/>
  <root level="INFO"><appender-ref ref="console"/></root>
</configuration>
