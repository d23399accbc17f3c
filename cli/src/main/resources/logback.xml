<!-- Logs go to the standard error, so that the standard output stays fit for scripts. -->
<configuration>
  <include resource="log-${HITLESS_LOG_FORMAT:-text}.xml"/>
  <logger name="dev.hitless" level="${HITLESS_LOG:-INFO}"/>
  <logger name="controller" level="${HITLESS_LOG:-INFO}"/>
  <logger name="ledger" level="${HITLESS_LOG:-INFO}"/>
  <!-- The throw-away controllers on which a new process warms up. -->
  <logger name="controller.rehearsal-a" level="OFF"/>
  <logger name="controller.rehearsal-b" level="OFF"/>
  <logger name="ledger.rehearsal-a" level="OFF"/>
  <logger name="ledger.rehearsal-b" level="OFF"/>
  <logger name="org.apache.ratis" level="ERROR"/>
  <!-- It prints a stack trace whenever a peer goes away in the middle of a message. -->
  <logger name="io.grpc.netty.NettyServerHandler" level="ERROR"/>
  <!-- Anybody who can connect can make these warn, as often as they like. -->
  <logger name="com.linecorp.armeria.server.HttpServerPipelineConfigurator" level="ERROR"/>
  <logger name="com.linecorp.armeria.server.HttpServerHandler" level="ERROR"/>
  <logger name="com.linecorp.armeria.internal.common.AbstractHttp2ConnectionHandler" level="ERROR"/>
  <logger name="com.linecorp.armeria.internal.common.Http2GoAwayHandler" level="ERROR"/>
  <!-- It warns at every start that the older reflection service is offered too. -->
  <logger name="com.linecorp.armeria.server.grpc.GrpcServiceBuilder" level="ERROR"/>
  <root level="WARN">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
