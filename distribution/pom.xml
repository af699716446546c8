<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.yardmaster</groupId>
    <artifactId>yardmaster</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>
  <artifactId>distribution</artifactId>
  <packaging>pom</packaging>
  <description>The runtime jars in target/lib, and the release archive</description>

  <dependencies>
    <dependency>
      <groupId>io.yardmaster</groupId>
      <artifactId>storage-node</artifactId>
    </dependency>
    <dependency>
      <groupId>io.yardmaster</groupId>
      <artifactId>benchmark</artifactId>
    </dependency>
    <dependency>
      <groupId>io.yardmaster</groupId>
      <artifactId>adoption</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <!-- Unlinks the old jars instead of overwriting them, since processes may have them open. -->
        <artifactId>maven-clean-plugin</artifactId>
        <version>3.5.0</version>
        <executions>
          <execution>
            <id>delete-old-jars</id>
            <phase>prepare-package</phase>
            <goals>
              <goal>clean</goal>
            </goals>
            <configuration>
              <excludeDefaultDirectories>true</excludeDefaultDirectories>
              <filesets>
                <fileset>
                  <directory>${project.build.directory}/lib</directory>
                </fileset>
              </filesets>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <configuration>
          <includeScope>runtime</includeScope>
          <prependGroupId>true</prependGroupId>
        </configuration>
        <executions>
          <execution>
            <id>copy-all-jars</id>
            <phase>package</phase>
            <goals>
              <goal>copy-dependencies</goal>
            </goals>
            <configuration>
              <outputDirectory>${project.build.directory}/lib</outputDirectory>
              <excludeArtifactIds>storage-node</excludeArtifactIds>
            </configuration>
          </execution>
          <execution>
            <id>copy-storage-node-jars</id>
            <phase>package</phase>
            <goals>
              <goal>copy-dependencies</goal>
            </goals>
            <configuration>
              <outputDirectory>${project.build.directory}/lib/storage-node</outputDirectory>
              <graphRoots>
                <graphRoot>
                  <groupId>io.yardmaster</groupId>
                  <artifactId>storage-node</artifactId>
                </graphRoot>
              </graphRoots>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <profile>
      <!-- Also builds target/yardmaster-VERSION.tar.gz. -->
      <id>release</id>
      <dependencies>
        <dependency>
          <groupId>org.mariadb.jdbc</groupId>
          <artifactId>mariadb-java-client</artifactId>
          <version>3.5.3</version>
        </dependency>
      </dependencies>
      <build>
        <finalName>yardmaster-${release.version}</finalName>
        <plugins>
          <plugin>
            <groupId>org.codehaus.mojo</groupId>
            <artifactId>exec-maven-plugin</artifactId>
            <version>3.5.1</version>
            <executions>
              <execution>
                <id>generate-configuration</id>
                <phase>package</phase>
                <goals>
                  <goal>exec</goal>
                </goals>
                <configuration>
                  <executable>${java.home}/bin/java</executable>
                  <commandlineArgs>-cp %classpath io.yardmaster.cli.Main settings</commandlineArgs>
                  <outputFile>${project.build.directory}/conf/coordinator.properties</outputFile>
                </configuration>
              </execution>
            </executions>
          </plugin>
          <plugin>
            <artifactId>maven-antrun-plugin</artifactId>
            <version>3.1.0</version>
            <executions>
              <execution>
                <id>stage-documents-and-jars</id>
                <phase>package</phase>
                <goals>
                  <goal>run</goal>
                </goals>
                <configuration>
                  <target>
                    <delete dir="target/archive"/>
                    <copy todir="target/archive">
                      <fileset dir=".." includes="README.md CHANGELOG.md LICENSE docs/** protocol/*.md protocol/src/main/protobuf/** protocol/vectors/**"/>
                    </copy>
                    <!-- A link to a file that the archive lacks becomes text. -->
                    <replaceregexp encoding="UTF-8" flags="g"
                        match="\[([^\]]*)\]\((?:\.\./)?((?:journal|coordinator|benchmark|tests|bin)/[^)#]*)[^)]*\)"
                        replace="\1 (`\2` in the source repository)">
                      <fileset dir="target/archive" includes="**/*.md"/>
                    </replaceregexp>
                    <copy todir="target/archive/lib">
                      <!-- MySQL Connector/J is under the GPL, so the benchmark that needs it stays in the checkout. -->
                      <fileset dir="target/lib" excludes="com.mysql.* io.yardmaster.benchmark-* io.yardmaster.testing-*"/>
                      <filtermapper>
                        <replacestring from="${project.version}" to="${release.version}"/>
                      </filtermapper>
                    </copy>
                  </target>
                </configuration>
              </execution>
            </executions>
          </plugin>
          <plugin>
            <groupId>org.codehaus.mojo</groupId>
            <artifactId>license-maven-plugin</artifactId>
            <version>2.7.1</version>
            <executions>
              <execution>
                <id>list-libraries</id>
                <phase>package</phase>
                <goals>
                  <goal>add-third-party</goal>
                </goals>
                <configuration>
                  <acceptPomPackaging>true</acceptPomPackaging>
                  <excludedGroups>io\.yardmaster|com\.mysql</excludedGroups>
                  <excludedScopes>test,provided</excludedScopes>
                  <failOnMissing>true</failOnMissing>
                  <force>true</force>
                  <outputDirectory>${project.build.directory}/archive</outputDirectory>
                </configuration>
              </execution>
            </executions>
          </plugin>
          <plugin>
            <artifactId>maven-assembly-plugin</artifactId>
            <version>3.7.1</version>
            <executions>
              <execution>
                <phase>package</phase>
                <goals>
                  <goal>single</goal>
                </goals>
                <configuration>
                  <appendAssemblyId>false</appendAssemblyId>
                  <tarLongFileMode>posix</tarLongFileMode>
                  <descriptors>
                    <descriptor>src/assembly/archive.xml</descriptor>
                  </descriptors>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
