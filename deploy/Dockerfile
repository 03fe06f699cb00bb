# Untested. Build it from the root of an unpacked release archive:
#   docker build -f deploy/Dockerfile -t lodestar .
FROM eclipse-temurin:25-jdk
RUN useradd --system --uid 7400 lodestar && install -d -m 700 -o lodestar /var/lib/lodestar
COPY bin /opt/lodestar/bin
COPY lib /opt/lodestar/lib
ENV LODESTAR_JAVA_OPTIONS=-XX:InitialRAMPercentage=50
USER lodestar
VOLUME /var/lib/lodestar
EXPOSE 7400 7480
ENTRYPOINT ["/opt/lodestar/bin/lodestar"]
CMD ["server", "--config", "/etc/lodestar/lodestar.conf"]
