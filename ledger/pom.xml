<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.hitless</groupId>
    <artifactId>hitless</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>hitless-ledger</artifactId>
  <description>Records and the state that they produce; Ratis, RocksDB and the start gate.</description>

  <dependencies>
    <dependency>
      <groupId>dev.hitless</groupId>
      <artifactId>hitless-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.hitless</groupId>
      <artifactId>hitless-trust</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.ratis</groupId>
      <artifactId>ratis-server</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.ratis</groupId>
      <artifactId>ratis-grpc</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.apache.ratis</groupId>
      <artifactId>ratis-metrics-default</artifactId>
    </dependency>
    <dependency>
      <groupId>org.rocksdb</groupId>
      <artifactId>rocksdbjni</artifactId>
      <classifier>linux64</classifier>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>it.unimi.dsi</groupId>
      <artifactId>fastutil</artifactId>
    </dependency>
    <dependency>
      <groupId>com.code-intelligence</groupId>
      <artifactId>jazzer-junit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- The log's tests spend their time waiting for elections. -->
          <forkCount>4</forkCount>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
