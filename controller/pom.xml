<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.hitless</groupId>
    <artifactId>hitless</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>hitless-controller</artifactId>
  <description>Rollout, ownership and reconciliation; the API and the web page.</description>

  <dependencies>
    <dependency>
      <groupId>dev.hitless</groupId>
      <artifactId>hitless-ledger</artifactId>
    </dependency>
    <dependency>
      <groupId>com.linecorp.armeria</groupId>
      <artifactId>armeria-grpc</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>io.micrometer</groupId>
      <artifactId>micrometer-registry-prometheus</artifactId>
    </dependency>
  </dependencies>
</project>
