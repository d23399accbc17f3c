<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.hitless</groupId>
    <artifactId>hitless</artifactId>
    <version>0.3.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>hitless-lab</artifactId>
  <description>Processes, workloads, probes, faults and reports.</description>

  <dependencies>
    <dependency>
      <groupId>dev.hitless</groupId>
      <artifactId>hitless-trust</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.hitless</groupId>
      <artifactId>hitless-network</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.hitless</groupId>
      <artifactId>hitless-client</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.hitless</groupId>
      <artifactId>hitless-checker</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.hitless</groupId>
      <artifactId>hitless-openflow</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>me.tongfei</groupId>
      <artifactId>progressbar</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.hitless</groupId>
      <artifactId>hitless-testdisk</artifactId>
    </dependency>
  </dependencies>

  <build>
    <resources>
      <resource>
        <directory>../../packaging/jvm</directory>
        <targetPath>dev/hitless/lab/process</targetPath>
      </resource>
    </resources>
  </build>
</project>
