<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.hitless</groupId>
    <artifactId>hitless</artifactId>
    <version>0.11.0</version>
  </parent>
  <artifactId>hitless-client</artifactId>
  <description>The Java client: retries, hedging and finding a live controller.</description>

  <dependencies>
    <dependency>
      <groupId>dev.hitless</groupId>
      <artifactId>hitless-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.hitless</groupId>
      <artifactId>hitless-trust</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.grpc</groupId>
      <artifactId>grpc-util</artifactId>
    </dependency>
    <dependency>
      <groupId>io.grpc</groupId>
      <artifactId>grpc-netty</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.hitless</groupId>
      <artifactId>hitless-knownbug</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
